# Keepalives

## Problem

Keepalives came every 5 s, git's default. Node's default HTTP agent gives up after 5 s of silence, so isomorphic-git failed pushes that waited that long, some although they
were applied. The project's own test client had replaced that agent, which hid the fault.

## Each wait

| Wait | Decision |
|---|---|
| Push, pack generation, Git LFS upload, event stream | At most 2 s between packets. A push with an idempotency key now starts its response after 2 s, not 5. |
| Any SSH command | A channel request every 2 s, which is independent of git's protocols |
| Negotiation over HTTP | Git accepts no empty packet there. isomorphic-git demultiplexes the whole response, so it alone gets them. |
| HAProxy's buffer | It holds keepalives for 15 s so that it can retry. It now passes those of isomorphic-git. The first rule matched nothing: a string match on the body ends at the NUL byte before the capabilities. |
| Advertisement, API call, Git LFS batch | Silent. The status (404, 307, 503) is not known yet, and balancers retry by it. |

## Not built

Interim responses (status 102) would cover the last row. They were not tried, because a client or proxy that knows only status 100 takes one for the final
response, which would turn a slow request into a failed one. `sideband-all` would cover negotiations of protocol v2, whose main client, git, has no idle timeout by default.
