#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/codec.h"
#include "common/hash_map.h"
#include "txn/identifiers.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

// The IDs in flight, and the session that owns each. IDs are assigned in runs, so they are kept as
// bitmaps of 64, which stay in the processor's cache where one hash entry per ID does not.
class InFlightList {
 public:
  using SessionId = session_protocol::SessionId;

  size_t GetSize() const { return size_; }
  bool Contains(TransactionId transaction_id) const { return ids_.Contains(transaction_id); }
  std::optional<TransactionId> FindMinId() const { return ids_.FindMinId(); }
  // These return increasing IDs.
  std::vector<TransactionId> ListIds() const { return ids_.ListIds(); }
  std::vector<TransactionId> ListOwnedIds(SessionId owner) const;

  // Adds `count` consecutive IDs. Requires: none of them is in the list.
  void Add(TransactionId first_id, uint64_t count, SessionId owner);
  // Returns false, and changes nothing, unless `owner` owns the ID.
  bool Remove(TransactionId transaction_id, SessionId owner);

  // A map from each ID to its owner.
  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);

 private:
  class IdSet {
   public:
    bool IsEmpty() const { return blocks_.empty(); }
    bool Contains(TransactionId transaction_id) const;
    std::optional<TransactionId> FindMinId() const;
    std::vector<TransactionId> ListIds() const;
    void Add(TransactionId first_id, uint64_t count);
    bool Remove(TransactionId transaction_id);

   private:
    HashMap<uint64_t, uint64_t> blocks_;  // Nonzero bitmaps, by ID / 64.
  };

  IdSet ids_;
  HashMap<SessionId, IdSet> owned_ids_;  // No set is empty.
  size_t size_ = 0;
};

}  // namespace snapshard::manager
