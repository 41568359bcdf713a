# Leads on restores

| Lead | Result |
|---|---|
| A repository named [`.sgwtmp`](hidden-name.md) is missing after a restore from MinIO | Not on the embedded store, where it is listed, verified and served. With versitygw's own listing it is served and passes `verify`, but no listing shows it. packlog cannot change what rclone lists, so the manual says to move it. |
