// The isomorphic-git client of clients.txt.
const fs = require("node:fs");
const git = require("isomorphic-git");
const http = require("isomorphic-git/http/node");

const [command, dir, ...parameters] = process.argv.slice(2);
const options = { fs, http, dir };
const commands = {
  clone: (url) => git.clone({ ...options, url }),
  "clone-shallow": (url) => git.clone({ ...options, url, depth: 1 }),
  fetch: () => git.fetch(options),
  push: (ref, remoteRef) => git.push({ ...options, ref: ref || "HEAD", remoteRef, delete: !ref }),
};
commands[command](...parameters);
