# What each instance reads again

## Problem

With random routing, [the fleet target](object-layer-on-separate-machines.md#bytes) read 10 P per push, and its reads nearly tripled within 10 minutes. P is the mean push, about 205 KB.
An instance there gets 5 pushes, 5 fetches and 1.5 checkouts a second, while the default branch takes 4 merges a second. A few instances with those rates have the same cost per push.

The default branch gains 3.3 MB of files a second, and the checkouts of each instance ask for nearly all of them within minutes. Each rebuilt layer, promotion and merge of promoted segments gave those files a new key, so every instance read them again.
