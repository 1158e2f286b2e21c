// The libFuzzer target for the client protocol and COPY. src/coordinator/session/README.md has the
// commands.

#include <cstdint>
#include <filesystem>
#include <fstream>

#include "simulation/session/harness/protocol_fuzzer.h"

using snapshard::simulation::ProtocolFuzzer;

// Adds the seed inputs to the corpus directory, which is the last argument.
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  const std::filesystem::path directory = (*arguments)[*argument_count - 1];
  if (!std::filesystem::is_directory(directory)) return 0;
  size_t index = 0;
  for (const std::string& input : ProtocolFuzzer::GetSeedInputs()) {
    std::ofstream(directory / ("seed-" + std::to_string(index++))) << input;
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static ProtocolFuzzer fuzzer;
  fuzzer.RunInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
