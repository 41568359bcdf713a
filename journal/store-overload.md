# Overload of the store's request quota

## Problem

S3 starts with one quota for the whole bucket. Throttling state was per prefix, and retries started at 10 ms without a budget. So 30 busy repositories
each backed off alone, four of five attempts were throttled, and new advertisements took the quota from pushes that had already uploaded.

## Options

`busy --instances 50 --shape small --seed 1 --throttle-bucket --rates 30,150,30,30 --duration 10s`, with the proxy built for a quarter of S3's rates.
That quota admits about 45 pushes a second. One run each, on a shared machine.

| Option | Reads per push | Lowest goodput in 5 s | Mean from upload to verdict | Server CPU |
|---|---:|---:|---:|---:|
| Backoff and an even delay per prefix | 143 | 17.6/s | 8.9 s | 193 s |
| One budget of throttled attempts per instance | 43 | 16.6/s | 7.7 s | 92 s |
| And new requests wait while that instance has a queue | 45 | 16.8/s | 7.2 s | 107 s |
| Instead, their rate follows the throttled share, by an integral term | 46 | 39.2/s | 0.45 s | 107 s |
