import argparse, mmap, os, struct, sys, tempfile, random, time
from pathlib import Path
from wallet_comparison import run_wallet, start_wallet_server
binary, port, accounts, *cases = sys.argv[1:]
file = tempfile.NamedTemporaryFile(dir="/dev/shm"); file.truncate(4096)
memory = mmap.mmap(file.fileno(), 4096); os.environ["KNOBS"] = file.name
options = argparse.Namespace(client=Path(binary), accounts=int(accounts), threads=10)
def run(server, case):
    count, *settings = case.split(",")
    memory[:] = struct.pack("q", 1) + bytes(4088)
    for setting in settings:
        index, value = map(int, setting.split("="))
        struct.pack_into("q", memory, 8 * index, value)
    result = run_wallet(server, options, "--zipf", 0.99, "--isolation", "read-committed", "--connections", count, "--warmup", 0, "--duration", 2)
    sums = [struct.unpack_from("qq", memory, 512 + 64 * index) for index in range(5)]
    print(case, round(result["tps"]), *(total // max(n, 1) // 1000 for total, n in sums), "n", sums[0][1], sums[3][1], sums[4][1], flush=True)
system = binary
if cases[0] == "pg":
    cases.pop(0)
    with start_wallet_server("postgres", int(port), 64, 1) as server:
        run_wallet(server, options, "--load", "--duration", 0)
        print("pg", end=" "); run(server, "16")
random.shuffle(cases)
with start_wallet_server(binary, int(port), 0, 1) as server:
    run_wallet(server, options, "--load", "--duration", 0)
    time.sleep(2)
    for case in cases: run(server, case)
