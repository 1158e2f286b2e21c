#include "simulation/environment/simulated_disk.h"

#include <algorithm>
#include <map>
#include <utility>

namespace snapshard::simulation {

struct SimulatedDisk::Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  // Without bytes, a truncation to `offset`.
  struct Write {
    uint64_t offset = 0;
    std::optional<std::string> bytes;

    void ApplyTo(std::string& target) const {
      if (!bytes) return target.resize(offset);
      target.resize(std::max(target.size(), offset + bytes->size()));
      target.replace(offset, bytes->size(), *bytes);
    }
  };

  void AddWrite(Write write) {
    write.ApplyTo(contents);
    unflushed_writes.push_back(std::move(write));
  }

  void RecordEntries() { unflushed_entries.push_back(entries); }

  void Flush() {
    for (const Write& write : std::exchange(unflushed_writes, {})) write.ApplyTo(durable_contents);
    durable_entries = entries;
    unflushed_entries.clear();
  }

  void LosePower(Random& random) {
    for (Write& write : unflushed_writes) {
      if (random.IsOneIn(3)) continue;
      if (write.bytes && random.IsOneIn(2)) {
        const size_t start = random.IsOneIn(2) ? 0 : random.GenerateBetween(0, write.bytes->size());
        const size_t size = random.GenerateBetween(0, write.bytes->size());
        write = {write.offset + start, write.bytes->substr(start, size)};
      }
      write.ApplyTo(durable_contents);
    }
    unflushed_writes.clear();
    contents = durable_contents;
    unflushed_entries.push_back(durable_entries);
    entries = random.Choose(unflushed_entries);
    Flush();
    for (const auto& [name, child] : entries) child->LosePower(random);
  }

  std::shared_ptr<Inode> Copy() const {
    auto copy = std::make_shared<Inode>(Inode{is_directory, contents, contents});
    for (const auto& [name, child] : entries) copy->entries[name] = child->Copy();
    copy->Flush();
    return copy;
  }

  bool is_directory = false;
  std::string contents;
  std::string durable_contents;
  std::vector<Write> unflushed_writes;
  Entries entries;
  Entries durable_entries;
  std::vector<Entries> unflushed_entries;
};

namespace {

using Inode = SimulatedDisk::Inode;

Error MakeMissingFileError(const Path& path) {
  return MakeError(sql_state::kUndefinedFile, "{} does not exist", path.string());
}

Error MakeDiskFullError() { return MakeError(sql_state::kDiskFull, "the disk is full"); }

}  // namespace

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, std::shared_ptr<Process> process, std::shared_ptr<Inode> inode)
      : disk_(disk), process_(std::move(process)), inode_(std::move(inode)) {}

  Result<std::string> Read(uint64_t offset, size_t size) override {
    return inode_->contents.substr(std::min(offset, inode_->contents.size()), size);
  }

  Status Write(uint64_t offset, std::string_view bytes) override {
    RETURN_IF_ERROR(disk_.BeginChange(*process_));
    if (disk_.is_full_ && offset + bytes.size() > inode_->contents.size()) {
      return MakeDiskFullError();
    }
    inode_->AddWrite({offset, std::string(bytes)});
    return {};
  }

  Result<uint64_t> GetSize() override { return inode_->contents.size(); }

  Status Truncate(uint64_t size) override {
    RETURN_IF_ERROR(disk_.BeginChange(*process_));
    inode_->AddWrite({size, std::nullopt});
    return {};
  }

  Status Sync() override {
    const Status status = disk_.BeginFlush(*process_);
    if (status.IsOk()) inode_->Flush();
    if (process_->is_alive) inode_->unflushed_writes.clear();
    return status;
  }

  Status AppendDurably(uint64_t offset, std::string_view bytes) override {
    RETURN_IF_ERROR(Write(offset, bytes));
    return Sync();
  }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<Process> process_;
  std::shared_ptr<Inode> inode_;
};

class SimulatedDisk::MountedFileSystem final : public FileSystem {
 public:
  MountedFileSystem(SimulatedDisk& disk, std::shared_ptr<Process> process)
      : disk_(disk), process_(std::move(process)) {}

  Result<std::unique_ptr<File>> OpenFile(const Path& path, OpenMode mode) override {
    if (mode == OpenMode::kCreate) RETURN_IF_ERROR(CreateFile(path));
    ASSIGN_OR_RETURN(auto inode, Find(path, /*is_directory=*/false));
    return std::make_unique<SimulatedDisk::OpenFile>(disk_, process_, std::move(inode));
  }

  Status CreateDirectories(const Path& path) override {
    if (disk_.Find(path) != nullptr) return {};
    RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
    return CreateInode(path, {.is_directory = true});
  }

  Result<std::vector<std::string>> ListDirectory(const Path& path) override {
    ASSIGN_OR_RETURN(const auto directory, Find(path, /*is_directory=*/true));
    std::vector<std::string> names;
    for (const auto& [name, child] : directory->entries) names.push_back(name);
    return names;
  }

  Status Rename(const Path& source, const Path& target) override {
    RETURN_IF_ERROR(disk_.BeginChange(*process_));
    ASSIGN_OR_RETURN(const auto source_parent, Find(source.parent_path(), /*is_directory=*/true));
    ASSIGN_OR_RETURN(const auto target_parent, Find(target.parent_path(), /*is_directory=*/true));
    auto entry = source_parent->entries.extract(source.filename());
    if (entry.empty()) return MakeMissingFileError(source);
    target_parent->entries[target.filename()] = std::move(entry.mapped());
    source_parent->RecordEntries();
    target_parent->RecordEntries();
    return {};
  }

  Status Remove(const Path& path) override {
    RETURN_IF_ERROR(disk_.BeginChange(*process_));
    const std::shared_ptr<Inode> parent = disk_.Find(path.parent_path());
    if (parent != nullptr && parent->entries.erase(path.filename()) > 0) parent->RecordEntries();
    return {};
  }

  Status SyncDirectory(const Path& path) override {
    RETURN_IF_ERROR(disk_.BeginFlush(*process_));
    ASSIGN_OR_RETURN(const auto directory, Find(path, /*is_directory=*/true));
    directory->Flush();
    return {};
  }

  Result<uint64_t> GetAvailableSize(const Path& /*path*/) override { return disk_.available_size_; }

 private:
  Result<std::shared_ptr<Inode>> Find(const Path& path, bool is_directory) const {
    std::shared_ptr<Inode> inode = disk_.Find(path);
    if (inode == nullptr || inode->is_directory != is_directory) return MakeMissingFileError(path);
    return inode;
  }

  Status CreateFile(const Path& path) {
    const std::shared_ptr<Inode> inode = disk_.Find(path);
    if (inode == nullptr) return CreateInode(path, {});
    return SimulatedDisk::OpenFile(disk_, process_, inode).Truncate(0);
  }

  Status CreateInode(const Path& path, Inode inode) {
    RETURN_IF_ERROR(disk_.BeginChange(*process_));
    if (disk_.is_full_) return MakeDiskFullError();
    ASSIGN_OR_RETURN(const auto parent, Find(path.parent_path(), /*is_directory=*/true));
    parent->entries[path.filename()] = std::make_shared<Inode>(std::move(inode));
    parent->RecordEntries();
    return {};
  }

  SimulatedDisk& disk_;
  std::shared_ptr<Process> process_;
};

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, DelayDistribution flush_delay)
    : scheduler_(scheduler), flush_delay_(flush_delay) {
  Erase();
}

std::unique_ptr<FileSystem> SimulatedDisk::Mount(std::shared_ptr<Process> process) {
  return std::make_unique<MountedFileSystem>(*this, std::move(process));
}

void SimulatedDisk::LosePower() { root_->LosePower(scheduler_.GetRandom()); }

SimulatedDisk::Image SimulatedDisk::CreateImage() const { return root_->Copy(); }

void SimulatedDisk::RestoreImage(const Image& image) { root_ = image->Copy(); }

void SimulatedDisk::Erase() {
  root_ = std::make_shared<Inode>(Inode{.is_directory = true});
  root_->entries[kDataDirectory.filename()] = root_->Copy();
  root_->Flush();
}

std::vector<Path> SimulatedDisk::ListFiles(const Path& directory) const {
  const std::shared_ptr<Inode> inode = Find(directory);
  if (inode == nullptr) return {};
  if (!inode->is_directory) return {directory};
  std::vector<Path> paths;
  for (const auto& [name, child] : inode->entries) {
    std::ranges::move(ListFiles(directory / name), std::back_inserter(paths));
  }
  return paths;
}

std::string SimulatedDisk::ReadFile(const Path& path) const { return Find(path)->contents; }

void SimulatedDisk::DamageFile(const Path& path, uint64_t offset) {
  Inode& inode = *Find(path);
  inode.contents.at(offset) ^= '\xff';
  if (offset < inode.durable_contents.size()) inode.durable_contents[offset] ^= '\xff';
}

void SimulatedDisk::RemoveFile(const Path& path) {
  Inode& parent = *Find(path.parent_path());
  parent.entries.erase(path.filename());
  parent.Flush();
}

void SimulatedDisk::ScheduleCrash(uint64_t change_count, Function<void()> crash) {
  change_count_until_crash_ = change_count;
  crash_ = std::move(crash);
}

std::shared_ptr<Inode> SimulatedDisk::Find(const Path& path) const {
  std::shared_ptr<Inode> inode = root_;
  for (const Path& name : path) {
    if (name == "/") continue;
    const auto entry = inode->entries.find(name.native());
    if (entry == inode->entries.end()) return nullptr;
    inode = entry->second;
  }
  return inode;
}

Status SimulatedDisk::BeginChange(const Process& process) {
  if (process.is_alive && crash_ && change_count_until_crash_-- == 0) {
    std::exchange(crash_, nullptr)();
  }
  return process.is_alive ? Status() : MakeError(sql_state::kIoError, "the process has crashed");
}

Status SimulatedDisk::BeginFlush(const Process& process) {
  RETURN_IF_ERROR(BeginChange(process));
  flush_time_ = std::max(flush_time_, hang_end_time_ - scheduler_.GetTime()) + extra_flush_delay_ +
                flush_delay_.Generate(scheduler_.GetRandom());
  return are_flushes_failing_ ? MakeError(sql_state::kIoError, "the flush failed") : Status();
}

}  // namespace snapshard::simulation
