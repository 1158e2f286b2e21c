// jemalloc reads this. By default the thread that frees memory also returns it to the kernel, which
// takes an event loop 100 ms per GiB, and a block of 8 MiB or more is returned at once, so each
// copy of a wide row faults in new pages. A thread also trims one size class of its cache after
// every 64 KiB that it allocates or frees, which a TLS session does for each statement, and then
// refills that class under a lock.
extern "C" {
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,oversize_threshold:0,dirty_decay_ms:3000,"
    "tcache_gc_incr_bytes:4194304";
}
