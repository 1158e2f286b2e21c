snapshard_add_test(bench_test bench)
