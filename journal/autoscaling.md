# Discovery, autoscaling and traces

## Problem

The tested HAProxy configuration had six static lines per instance, so it could not follow an autoscaler. No page named a metric to scale on, and a `traceparent` appeared nowhere.

## Discovery

| Option | Verdict |
|---|---|
| A second process that resolves the name and sets addresses through HAProxy's runtime API | Not built. It keeps `track`, but is one more process to run and to fail. |
| Generating the file, and reloading | Not built. After each reload, the old process has no health checks for its requests. |
| `server-template` on A records | Not built. The instances of a test share an address, and differ in their ports. |
| `server-template` on SRV records, over TCP | Built |

Without `PACKLOG_SRV_NAME`, the file keeps its static lines, since a fixed list of machines should not need a DNS server.

A template cannot `track` the servers of another backend, so the two backends that abort requests now repeat the checks. One run each with mock instances, without traffic, on a shared machine:

| Configuration | Checks per instance and second | HAProxy's CPU, 3 instances | 200 instances |
|---|---:|---:|---:|
| Static | 9.4 | 1.6% of a core | 37% |
| Templates of 256 | 16.4 | 24% | 59% |

An unused server's check still wakes HAProxy. `downinter` would lower that, but also delay the return of an instance that failed one check, so the size is a variable instead.

- The six backends fill their servers separately. The watchdog and the hash need the same name for an instance in each, and get it because all process one answer in the same order. A test shuffles the answers, and reuses names.
- A process that has just been reloaded knows no instance, and answered 503. **Wrong guess:** `tcp-request inspect-delay` in the HTTP frontend would hold those requests. It ends once a request is complete, so they pass through a proxy in TCP mode.
- HAProxy serves while it applies its first answer, so one request of a test of affinity went to another instance. The tests now start after its second query.
- HAProxy reserves a file descriptor per unused check, and refused to start under a limit of 20,000. It now only warns.
- The assignment of names depends on the history of the records, so two balancers can hash differently. HAProxy 2.6 cannot hash by address.

With six agents pushing, a test adds three instances, drains three and kills one: 273 pushes, no failure.

## The metric

CPU is the usual limit. `packlog_admission_waiting` adds the cases in which memory or disk is. It also rises when the store is slow, where more instances only add requests, so the manifest has a maximum. Nothing was run on Kubernetes.

## Traces

Spans are built from a request's recorded phases after it has ended. So the request's path has no call into OpenTelemetry, and without a collector only the header is parsed.

| Build | Executable, MB | Resident 8 s after the start, MiB | After 40 s |
|---|---:|---|---|
| Before | 62.0 | 36.4-38.1 | 34.9, 35.6 |
| With `otlptracehttp` | 79.3 | 44.1, 44.6 | not measured |
| With the SDK and `otlptrace`, and a client of 60 lines | 63.3 | 37.8-40.0 | 36.2, 36.5 |

`otlptracehttp` imports the collector's gRPC service. That makes `text/template` reachable, which turns off the linker's [pruning of methods](server-runtime.md#the-executable). The own client only posts
what the library has sampled, batched and converted; it lacks the retries, compression and client certificates of the other.

The build tag `grpcnotrace` removes that cost: 37.4-37.5 MiB after 40 s, against 36.9-37.2 with the own client and 42.9-43.0 without the tag (two runs each, on a later commit).
But `go.mod` cannot set a tag, so a plain `go build` or `go install` would exceed the 40 MiB of an idle instance, with or without a collector. The own client stays.
