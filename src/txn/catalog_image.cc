#include "txn/catalog_image.h"

#include "common/check.h"
#include "txn/temporary_ids.h"

namespace snapshard {

SnapshotVersion CatalogImage::GetDefinitionVersion(ObjectId id) const {
  const auto* definition = definitions.Find(id);
  return definition == nullptr ? 0 : (*definition)->version;
}

bool CatalogImage::HasChangedSince(ObjectId id, SnapshotVersion catalog_version) const {
  if (version <= catalog_version || IsTemporaryId(id)) return false;
  const SnapshotVersion definition_version = GetDefinitionVersion(id);
  return definition_version == 0 || definition_version > catalog_version;
}

bool CatalogImage::HasChangedIncompatiblySince(ObjectId id, SnapshotVersion catalog_version) const {
  if (version <= catalog_version || IsTemporaryId(id)) return false;
  const auto* definition = definitions.Find(id);
  return definition == nullptr || (*definition)->GetIncompatibleVersion() > catalog_version;
}

void CatalogImage::ApplyChange(const CatalogChange& change, SnapshotVersion new_version) {
  CatalogDelta delta{.base_version = version, .version = new_version};
  for (const auto& [id, bytes] : change.definitions) {
    const auto* replaced = change.IsCompatible(id) ? definitions.Find(id) : nullptr;
    const SnapshotVersion incompatible_version =
        replaced != nullptr ? (*replaced)->GetIncompatibleVersion() : 0;
    delta.definitions[id] = bytes ? std::make_shared<StoredDefinition>(
                                        StoredDefinition{new_version, *bytes, incompatible_version})
                                  : nullptr;
  }
  ApplyDelta(delta);
}

CatalogDelta CatalogImage::ComputeDelta(const CatalogImage& base) const {
  CatalogDelta delta{.base_version = base.version, .version = version};
  for (const ObjectId id : definitions.ListDifferences(base.definitions)) {
    delta.definitions[id] = definitions.FindOrDefault(id);
  }
  return delta;
}

void CatalogImage::ApplyDelta(const CatalogDelta& delta) {
  if (delta.base_version == 0) *this = {};
  CHECK_EQ(delta.base_version, version);
  version = delta.version;
  for (const auto& [id, definition] : delta.definitions) {
    if (definition == nullptr) {
      definitions.Erase(id);
    } else {
      definitions.Set(id, definition);
    }
  }
}

Error MakeConcurrentSchemaChangeError() {
  return MakeError(sql_state::kSerializationFailure,
                   "could not serialize access due to a concurrent schema change");
}

}  // namespace snapshard
