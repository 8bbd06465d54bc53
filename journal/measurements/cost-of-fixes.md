# The cost of the fixes for lost writes and wrong answers

83a06918 and 84dbf25f ran alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. Four benchmarks ran at once, on their own cores. The host delayed the VM's processors by 18 to 135 CPU s in the earlier commit's runs, and by 2 to 43 in the later one's. So these runs show no gain, and exclude only a large loss.

```sh
taskset -c 0-7 bin/froe bench busy-rows --servers 2 --datanodes 3 --memory 2GB --ranges 8 --warm-up 4s --duration 4s
taskset -c 8-17 bin/froe bench rack --ha --servers 6 --memory 2GB --ranges 300 --backlog-writes 300000 \
  --survivor-writes 50000 --write-rate 10000 --before 6s --after 1s --skip-flush
taskset -c 18-25 bin/froe bench query --devices 3000 --targets day --states live --query-duration 1s --memory 4GB
taskset -c 26-31 bin/froe bench write --servers 2 --datanodes 4 --memory 2GB --ranges 8 --batch-size 1 --concurrency 32 \
  --warm-up 12s --duration 8s --then '--batch-size 1000 --concurrency 8 --warm-up 4s --duration 6s'
```

| | 83a06918 | 84dbf25f |
|---|---|---|
| One counter, rows/s | 2,381; 4,206; 3,776 | 2,575; 5,824; 5,852 |
| Day rows beside a distant client, thousand rows/s | 180; 151; 175 | 188; 213; 191 |
| Heal of a rack with HA, s | 2.74; 1.96; 1.92 | 2.11; 1.57; 1.73 |
| A device's day, p50 ms | 1.78; 2.12; 2.06 | 2.12; 1.81; 1.64 |
| Hourly mean of the fleet, p50 ms | 69; 67; 56 | 52; 56; 56 |
| Single writes, CPU s per million | 652; 447; 386 | 502; 284; 286 |
| Batches of 1,000, thousand writes/s | 112; 215; 202 | 155; 289; 302 |

Not measured: the NameNode's peak rate of edits with its commit record, the fix for a killed client's write, which 83a06918 already has, change readers, rollups and `import`.

## The fixes of recoveries

`afe96a86` and `6659316d` ran alternately, three times each, on the same kind of VM. The commands for racks and writes ran at once, on 10 and 12 cores, and that for queries alone on 10. The host delayed the earlier commit's first run by 55 CPU s.

| | `afe96a86` | `6659316d` |
|---|---|---|
| Heal of a rack with HA, s | 1.54; 1.20; 1.04 | 1.31; 1.04; 1.01 |
| Single writes, CPU s per million | 463; 250; 197 | 267; 217; 202 |
| Batches of 1,000, thousand writes/s | 394; 582; 641 | 549; 613; 622 |
| A device's day, p50 ms | 1.97; 1.72; 1.83 | 1.97; 2.26; 1.70 |
| Hourly mean of the fleet, p50 ms | 58; 59; 60 | **75; 75; 63** |
| Top ten devices, p50 ms | 52; 51; 58 | **70; 70; 59** |

Those two aggregates became up to a third slower, probably through [exact sums](../bugs/float-sum-cancels.md); we did not time that change alone. The other rows show no difference beyond the noise.

## From b9cb9ce3 to 8620dd50

The two commits ran alternately, three times each, on the same kind of VM. The commands for racks and writes ran at once, on 10 and 12 cores, and then this one alone on all 32. The host delayed the earlier commit's first run by 10 CPU s, and each other run by about 3 or less.

```sh
bin/froe bench metrics --series 20000 --reads 40 --connections 8 --servers 3 --datanodes 4 --memory 2GB --ranges 24 \
  --workloads tsbs --protocols line
```

| | `b9cb9ce3` | `8620dd50` |
|---|---|---|
| Heal of a rack with HA, s | 1.42; 1.49; 1.47 | 1.75; 1.13; 1.49 |
| Single writes, CPU s per million | 250; 225; 208 | 229; 209; 231 |
| Single writes, thousand writes/s | 12.6; 12.3; 12.4 | **11.6; 11.7; 12.1** |
| Single writes, p50 ms | 1.91; 2.05; 2.03 | **2.27; 2.32; 2.12** |
| Batches of 1,000, thousand writes/s | 439; 464; 563 | 519; 572; 573 |
| Line protocol, CPU µs per value | 5.43; 5.89; 5.15 | 5.39; 5.53; 5.27 |
| A device's last hour, p50 ms | 9.3; 9.6; 8.3 | 8.0; 8.5; 8.6 |

Single writes were slower in all three pairs: the median rate fell by 6%, and the median p50 rose by 0.24 ms. We did not look for the cause. In the other rows the two commits' ranges overlap. No run of `bench rack` or `bench write` lost a write.
