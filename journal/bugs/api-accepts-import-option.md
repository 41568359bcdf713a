# The API accepted the push option of imports

- **Found by:** the api tester (a model).
- **Symptom:** After an API write with the option `packlog-import`, the next import rewound that ref over other clients' pushes.
- **Cause:** Only the parser of git pushes refused the option.
- **Fix:** `ingest` refuses it for every caller, unless the service comes from `AllowImports`, which only the importer calls.
- **Test:** `TestAPIRefusesTheImportOption`.
