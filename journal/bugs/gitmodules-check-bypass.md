# A push passed with a `.gitmodules` that `git fsck` refuses

- **Found by** the push tester (a model).
- **Symptom.** The bytes `\r\xff` at the start of the file hid all of it from the check. `https://host:org/repo.git`, which git 2.56 refuses, passed too.
- **Cause.** Where `char` is signed, git reads the byte 0xFF of a blob as EOF, and parses on in several states. packlog saw a syntax error, after
  which it accepts the rest. Its URL rules were those of git 2.39.
- **Fix.** A file with that byte is parsed both ways. HTTP and FTP URLs get the rules of git's `url_normalize`: host characters, port, percent escapes, `..` above the root.
- **Rejected.** Refusing every file with 0xFF: that is a common letter in Windows-1251.
- **Tests.** `TestByte0xFFHidesNoSetting` and `TestRandomURLsGetTheVerdictOfGitFsck` each compare 5,000 generated files with `git fsck`. They ran with git 2.39 and 2.56.
- **Cost.** A history with such a URL can no longer be pushed, as to a current git with `receive.fsckObjects`.
