// jemalloc reads this at start-up; the environment variable MALLOC_CONF overrides it. Lookups in
// the row cache and the other large indexes miss the TLB, which huge pages avoid. Each arena then
// takes at least 2 MiB, so there are few. journal/row-cache.md has the measurements.
extern "C" {
const char* malloc_conf = "thp:always,narenas:4";
}
