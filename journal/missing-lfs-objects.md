# Missing Git LFS objects

## Problem

A push can bring pointers without their objects. That is a mistake after `git push --mirror` or `git remote set-url`, and correct
if the client's `lfs.url` names another server. Both send the same requests.

Release 0.3.0 told them apart by whether git-lfs had called `locks/verify`, and stored three kinds of markers for that. Two wrong
answers remained, each with a test: a mirror push succeeded without its objects, and a complete push with `lfs.url` was rejected once the
repository had any object. A check cost up to 4 sequential GETs and a scan of 256 slots. One marker had a fixed key per subject, which
stalls on a store that admits one write a second per key.

## Options

| Option | Mirror push without objects | Complete push with `lfs.url` |
|---|---|---|
| Markers | Accepted with a warning | Sometimes rejected, with no lasting remedy |
| Only warn | Accepted; the objects are lost if the source is then discarded | Accepted |
| A setting, `reject` by default (chosen) | Rejected | Rejected until the setting is `allow`; the message names it |

Only the default `reject` loses nothing. It costs users of another server one command for each repository.

## Details

- The check sends no request of its own with `reject`. With `allow`, a push that has missing objects reads the head once, because an instance's cached
  state may be minutes old and the log does not evaluate this setting.
- A `.lfsconfig` with a URL still exempts a push: it is a recorded fact, which every checkout follows.
- An import is not rejected, since its documented steps copy the objects afterwards. It lists them, so the search now continues after the first pointer.
