// jemalloc reads this. By default the thread that frees memory also returns it to the kernel, which
// takes an event loop 100 ms per GiB, and a block of 8 MiB or more is returned at once, so each
// copy of a wide row faults in new pages.
extern "C" {
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,oversize_threshold:0,dirty_decay_ms:3000";
}
