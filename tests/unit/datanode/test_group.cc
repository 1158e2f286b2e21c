#include "unit/datanode/test_group.h"

#include <list>

#include "datanode/replica_reader.h"
#include "files/system_file_system.h"
#include "simulation/memory_store/memory_store.h"
#include "storage/key_range.h"
#include "storage/rocksdb_store.h"
#include "storage/row_cache.h"
#include "unit/datanode/script_fragment.h"

namespace snapshard::datanode {
namespace {

using namespace std::chrono_literals;
namespace protocol = data_protocol;

// Small enough that the tests flush the store, truncate the log and seed from checkpoints.
const ReplicationOptions kReplicationOptions{.initial_segment_size = 4096,
                                             .max_segment_size = 4096,
                                             .flush_request_size = 512,
                                             .max_retained_size = 16384};

constexpr RowCacheOptions kRowCacheOptions{
    .capacity = 20'000, .max_dirty_size = 2000, .page_size = 128};

class ManagerServer {
 public:
  ManagerServer(NodeEnvironment& environment, ManagerModel& model) {
    environment.network.Listen(Service::kManagerGroup, [this, &model](std::unique_ptr<Link> link) {
      sessions_.emplace_back(model, std::move(link));
    });
  }

 private:
  struct Session final : LinkHandler {
    Session(ManagerModel& model, std::unique_ptr<Link> link) : model(model), link(std::move(link)) {
      this->link->SetHandler(*this);
    }
    void HandleMessage(std::string_view bytes) override {
      link->Send(model.Answer(link->GetPeer(), *Decode<group_protocol::Heartbeat>(bytes)));
    }
    void HandleClose(const Status&) override { link.reset(); }

    ManagerModel& model;
    std::unique_ptr<Link> link;
  };

  std::list<Session> sessions_;
};

}  // namespace

TestTransaction ManagerModel::Begin() {
  const TransactionId transaction_id = xmax++;
  in_flight_ids.insert(transaction_id);
  ++version;
  snapshots[version] = Snapshot(version, xmax, {in_flight_ids.begin(), in_flight_ids.end()});
  return {transaction_id, snapshots[version]};
}

SnapshotVersion ManagerModel::Finish(TransactionId transaction_id, bool is_committed) {
  CHECK_EQ(in_flight_ids.erase(transaction_id), size_t{1});
  is_committed_by_id[transaction_id] = is_committed;
  return ++version;
}

void ManagerModel::AdvanceHorizon(const std::vector<const TestTransaction*>& transactions) {
  std::set<PinnedSnapshot> snapshots;
  for (const TestTransaction* transaction : transactions) {
    snapshots.insert({transaction->snapshot.GetVersion(), transaction->snapshot.GetXmax()});
  }
  retention = {version, {snapshots.begin(), snapshots.end()}};
}

group_protocol::HeartbeatReply ManagerModel::Answer(NodeId sender,
                                                    const group_protocol::Heartbeat& heartbeat) {
  if (heartbeat.term > registered_term) {
    registered_term = heartbeat.term;
    primary_index = sender.index;
    is_primary_unreachable = false;
  }
  decided_before_id = std::max(decided_before_id, heartbeat.decided_before_id);
  group_protocol::HeartbeatReply reply{
      .registered_term = registered_term,
      .version = version,
      .xmin = in_flight_ids.empty() ? xmax : *in_flight_ids.begin(),
      .retention = retention,
      .is_unreachable = is_primary_unreachable};
  for (const TransactionId transaction_id : heartbeat.unresolved_ids) {
    if (!is_committed_by_id.contains(transaction_id)) continue;
    reply.finished_transactions.push_back({transaction_id, is_committed_by_id[transaction_id]});
  }
  for (const auto [drop_version, storage_id] : dropped_storage_ids) {
    if (drop_version <= heartbeat.dropped_through_version) continue;
    reply.dropped_through_version = drop_version;
    reply.dropped_storage_ids.push_back(storage_id);
  }
  return reply;
}

TestGroup::TestGroup(const simulation::SimulationOptions& options,
                     const DataNodeOptions& node_options,
                     const std::optional<Path>& rocksdb_directory)
    : simulation_(options) {
  ReplicationOptions replication_options = kReplicationOptions;
  // Without flushes, a restarted member replays its whole log.
  if (options.seed % 3 == 0) replication_options.flush_request_size = size_t{1} << 30;
  if (rocksdb_directory) replication_options.max_retained_size = size_t{1} << 30;
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    simulation_.AddNode({NodeRole::kData, 0, index}, [=, this](NodeEnvironment& environment) {
      KeyValueStoreFactory factory = [&](const Path& directory) {
        auto store =
            rocksdb_directory
                ? AddRowCache(CreateRocksDbFactory(GetSystemFileSystem()),
                              kRowCacheOptions)(*rocksdb_directory / environment.node_id.GetName())
                : AddRowCache(CreateMemoryStoreFactory(environment.file_system),
                              kRowCacheOptions)(directory);
        if (store.IsOk()) stores_[index] = store->get();
        return store;
      };
      return DataNode::Open(environment, replication_options, factory, DecodeScriptFragment,
                            node_options);
    });
  }
  simulation_.AddNode({NodeRole::kManager}, [this](NodeEnvironment& environment) {
    return std::make_unique<ManagerServer>(environment, manager_);
  });
  simulation_.AddNode({NodeRole::kCoordinator},
                      [](NodeEnvironment&) { return std::make_unique<std::monostate>(); });
  for (simulation::SimulatedNode& node : simulation_.GetNodes()) CHECK_OK(node.Start());
  Connect();
}

size_t TestGroup::CountStoredKeys(int member_index, Keyspace keyspace) {
  size_t key_count = 0;
  CHECK_OK(stores_[member_index]->Scan(keyspace, GetFullRange(), ReadMode::kBlocking,
                                       [&](auto, auto) { return ++key_count > 0; }));
  return key_count;
}

Result<std::map<std::string, std::string>> TestGroup::ReadReplica(int member_index,
                                                                  const Snapshot& snapshot) {
  const LogIndex prepared_index = GetPrimary().Get<DataNode>()->GetAppliedIndex();
  std::map<std::string, std::string> rows;
  for (KeyRange range = GetStorageRange(kScriptStorageId); !IsEmpty(range);) {
    std::optional<Result<KeyRange>> remaining_range;
    GetMember(member_index)
        .Get<DataNode>()
        ->GetReplicaReader()
        .ReadSlice(
            snapshot, prepared_index, range,
            [&](const KeyValue& row, BucketId) {
              CHECK(rows.emplace(row.key.substr(sizeof(StorageId)), row.value).second);
            },
            [&](Result<KeyRange> result) { remaining_range = std::move(result); });
    CHECK(simulation_.RunUntil([&] { return remaining_range.has_value(); }, 30s));
    ASSIGN_OR_RETURN(range, *remaining_range);
  }
  return rows;
}

void TestGroup::Promote(simulation::SimulatedNode& member) {
  const Duration deadline = simulation_.GetTime() + 20s;
  ReplicatedLog& log = member.Get<DataNode>()->GetLog();
  const auto is_registered = [&] {
    return log.GetState() == MemberState::kPrimary &&
           manager_.registered_term == log.GetEpoch().term;
  };
  while (!simulation_.RunUntil(is_registered, 20ms)) {
    CHECK(simulation_.GetTime() < deadline);
    GetPrimary().Get<DataNode>()->GetLog().TransferPrimary(member.GetId().index);
  }
  Connect(/*retry_interval=*/{});
}

void TestGroup::Connect(Duration retry_interval) {
  const Duration deadline = simulation_.GetTime() + 20s;
  Network& network = simulation_.GetNodes().back().GetEnvironment().network;
  for (is_opened_ = false; !is_opened_;) {
    CHECK(simulation_.GetTime() < deadline);
    link_.reset();
    simulation_.RunFor(retry_interval);
    link_ = network.Connect(GetPrimary().GetId(), Service::kData, *this);
    SendMessage(protocol::Open{manager_.registered_term});
    std::ignore = simulation_.RunUntil([&] { return is_opened_ || link_ == nullptr; }, 200ms);
  }
  SendMessage(protocol::DefineFragment{0, "point"});
  SendMessage(protocol::DefineFragment{kLargeFragmentId, "large"});
}

void TestGroup::SendMessage(const protocol::Request& message) {
  if (link_ != nullptr) link_->Send(message);
}

TestGroup::RequestId TestGroup::Send(TestTransaction& transaction, std::string_view script,
                                     protocol::Execute fields) {
  fields.request_id = ++last_request_id_;
  fields.transaction_id = transaction.id;
  fields.snapshot = transaction.snapshot.GetHeader();
  fields.command_id = transaction.next_command_id++;
  fields.acquires_locks = AcquiresLocks(script);
  fields.locking_request_count = transaction.locking_request_count;
  fields.arguments = script;
  transaction.locking_request_count += fields.acquires_locks ? 1 : 0;
  requests_[fields.request_id].snapshot = transaction.snapshot;
  SendMessage(fields);
  return fields.request_id;
}

TestGroup::RequestId TestGroup::SendPrepare(const TestTransaction& transaction) {
  SendMessage(
      protocol::Prepare{++last_request_id_, transaction.id, transaction.locking_request_count});
  return last_request_id_;
}

TestGroup::RequestId TestGroup::SendReserveRow(TransactionId age, std::string_view key) {
  SendMessage(protocol::ReserveRow{++last_request_id_, age, EncodeScriptKey(key)});
  requests_[last_request_id_].has_text_result = false;
  return last_request_id_;
}

std::string TestGroup::Await(RequestId request_id, Duration timeout) {
  const PendingRequest& request = requests_[request_id];
  if (!simulation_.RunUntil([&] { return request.is_done || link_ == nullptr; }, timeout)) {
    return "waiting";
  }
  return request.is_done ? requests_.extract(request_id).mapped().result : "closed";
}

std::string TestGroup::Run(TestTransaction& transaction, std::string_view script,
                           protocol::Execute fields) {
  return Await(Send(transaction, script, std::move(fields)), 30s);
}

std::string TestGroup::RunAlone(std::string_view script) {
  TestTransaction transaction = manager_.Begin();
  std::string result = Run(transaction, script);
  Commit(transaction);
  return result;
}

void TestGroup::Commit(const TestTransaction& transaction) {
  CHECK_EQ(Await(SendPrepare(transaction), 30s), "");
  SendMessage(protocol::Decide{transaction.id, true, manager_.Finish(transaction.id, true)});
}

void TestGroup::Abort(const TestTransaction& transaction) {
  manager_.Finish(transaction.id, false);
  SendMessage(protocol::Decide{transaction.id, false});
}

void TestGroup::HandleMessage(std::string_view bytes) {
  std::visit(Overloaded{[&](const protocol::Response& response) { HandleResponse(response); },
                        [&](const protocol::StatusQuery& query) {
                          SendMessage(query.BuildAnswer(manager_.snapshots.at(query.version)));
                        },
                        [&](const protocol::SnapshotMiss& miss) {
                          SendMessage(protocol::AddSnapshot{requests_[miss.request_id].snapshot});
                        },
                        [](protocol::CopyNotice) {}, [](const protocol::RowContended&) {},
                        [](const protocol::FragmentFinished&) {}, [](protocol::Demoted) {},
                        [](const protocol::TimestampProposal&) {}, [](protocol::Draining) {},
                        [&](const protocol::Probe& probe) {
                          ++probe_count_;
                          SendMessage(probe);
                        },
                        [&](const protocol::Opened&) { is_opened_ = true; }},
             *Decode<protocol::Reply>(bytes));
}

void TestGroup::HandleResponse(const protocol::Response& response) {
  if (response.IsLarge()) SendMessage(protocol::AcknowledgeResponse{response.chunk.bytes.size()});
  PendingRequest& request = requests_[response.request_id];
  CHECK(!request.is_done);
  request.is_done = !response.status.IsOk() || response.chunk.is_last;
  if (response.status.IsOk()) {
    if (request.has_text_result) request.result += response.chunk.bytes;
    if (!request.is_done) request.result += " ";
    if (!request.is_done) SendMessage(protocol::Fetch{response.request_id});
    return;
  }
  request.result = response.status.GetError().code.GetText();
  if (response.is_fatal) request.result += "!";
  if (!response.conflict_key.empty()) {
    request.result += " " + response.conflict_key.substr(sizeof(StorageId));
  }
}

}  // namespace snapshard::datanode
