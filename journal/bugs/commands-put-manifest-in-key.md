# Commands ignored `--no-manifest-in-key`

**Found by** an operator tester (a model). With that setting in the configuration file, `repo` commands still wrote ref names and actors
into keys.

**Cause.** Only `serve` had the flag.

**Fix.** It is one of the store's flags, which every command has.

**Test.** `TestCommandsHonorManifestInKey`.

**Cost.** None.
