#pragma once

#include <algorithm>
#include <memory>
#include <utility>
#include <variant>
#include <vector>

namespace snapshard {

// An ordered map whose copies share their nodes: an AVL tree with path copying. A copy takes
// constant time, and a change logarithmic time. Different threads may use different copies.
// `Key` and `Value` should be cheap to copy.
template <typename Key, typename Value = std::monostate>
class PersistentMap {
 public:
  bool IsEmpty() const { return root_ == nullptr; }

  // Returns null if `key` is absent. The result is valid until this copy changes.
  const Value* Find(const Key& key) const {
    for (const Node* node = root_.get(); node != nullptr;) {
      const auto order = key <=> node->key;
      if (order == 0) return &node->value;
      node = (order < 0 ? node->left : node->right).get();
    }
    return nullptr;
  }

  Value FindOrDefault(const Key& key) const {
    const Value* value = Find(key);
    return value == nullptr ? Value() : *value;
  }

  void Set(Key key, Value value = {}) {
    root_ = Insert(root_, Node{std::move(key), std::move(value)});
  }
  void Erase(const Key& key) { root_ = Remove(root_, key); }

  // Calls visit(key, value) in key order.
  template <typename Visitor>
  void VisitAll(Visitor visit) const {
    VisitSubtree(root_.get(), nullptr, nullptr, visit);
  }
  // The same for the keys from `first` to `last`, inclusive.
  template <typename Visitor>
  void VisitRange(const Key& first, const Key& last, Visitor visit) const {
    VisitSubtree(root_.get(), &first, &last, visit);
  }

  std::vector<Key> ListKeys() const {
    std::vector<Key> keys;
    VisitAll([&](const Key& key, const Value&) { keys.push_back(key); });
    return keys;
  }

  // Returns, in order, the keys that only one of the maps has or whose values differ. It skips
  // shared subtrees, so the time depends on the number of changes since the maps were one.
  std::vector<Key> ListDifferences(const PersistentMap& other) const {
    std::vector<Key> keys;
    Cursor left(root_.get());
    Cursor right(other.root_.get());
    while (!left.IsAtEnd() || !right.IsAtEnd()) {
      if (left.GetSubtree() != right.GetSubtree()) {
        const bool is_left_taller = GetHeight(left.GetSubtree()) >= GetHeight(right.GetSubtree());
        (is_left_taller ? left : right).EnterSubtree();
        continue;
      }
      left.SkipSubtree();
      right.SkipSubtree();
      const Node* first = left.GetAncestor();
      const Node* second = right.GetAncestor();
      if (first == nullptr && second == nullptr) break;
      const bool takes_first = second == nullptr || (first != nullptr && first->key <= second->key);
      const bool takes_second =
          first == nullptr || (second != nullptr && second->key <= first->key);
      if (takes_first != takes_second || first->value != second->value) {
        keys.push_back((takes_first ? first : second)->key);
      }
      if (takes_first) left.SkipAncestor();
      if (takes_second) right.SkipAncestor();
    }
    return keys;
  }

 private:
  struct Node;
  using Tree = std::shared_ptr<const Node>;

  struct Node {
    Key key;
    Value value;
    Tree left;
    Tree right;
    int height = 1;
  };

  // An in-order traversal. What remains is a whole subtree, and then each ancestor with its right
  // subtree.
  class Cursor {
   public:
    explicit Cursor(const Node* root) : subtree_(root) {}

    bool IsAtEnd() const { return subtree_ == nullptr && ancestors_.empty(); }
    const Node* GetSubtree() const { return subtree_; }
    const Node* GetAncestor() const { return ancestors_.empty() ? nullptr : ancestors_.back(); }
    void EnterSubtree() { ancestors_.push_back(std::exchange(subtree_, subtree_->left.get())); }
    void SkipSubtree() { subtree_ = nullptr; }
    void SkipAncestor() {
      subtree_ = ancestors_.back()->right.get();
      ancestors_.pop_back();
    }

   private:
    const Node* subtree_;
    std::vector<const Node*> ancestors_;
  };

  static int GetHeight(const Node* node) { return node == nullptr ? 0 : node->height; }
  static int GetHeight(const Tree& tree) { return GetHeight(tree.get()); }

  // Takes only the key and the value of `entry`.
  static Tree MakeTree(Tree left, const Node& entry, Tree right) {
    const int height = 1 + std::max(GetHeight(left), GetHeight(right));
    return std::make_shared<const Node>(
        Node{entry.key, entry.value, std::move(left), std::move(right), height});
  }

  // Requires: the heights of `left` and `right` differ by at most 2.
  static Tree MakeBalancedTree(const Tree& left, const Node& entry, const Tree& right) {
    if (left != nullptr && left->height > GetHeight(right) + 1) {
      const Tree& inner = left->right;
      if (GetHeight(left->left) >= GetHeight(inner)) {
        return MakeTree(left->left, *left, MakeTree(inner, entry, right));
      }
      return MakeTree(MakeTree(left->left, *left, inner->left), *inner,
                      MakeTree(inner->right, entry, right));
    }
    if (right != nullptr && right->height > GetHeight(left) + 1) {
      const Tree& inner = right->left;
      if (GetHeight(right->right) >= GetHeight(inner)) {
        return MakeTree(MakeTree(left, entry, inner), *right, right->right);
      }
      return MakeTree(MakeTree(left, entry, inner->left), *inner,
                      MakeTree(inner->right, *right, right->right));
    }
    return MakeTree(left, entry, right);
  }

  static Tree Insert(const Tree& tree, const Node& entry) {
    if (tree == nullptr) return MakeTree(nullptr, entry, nullptr);
    const auto order = entry.key <=> tree->key;
    if (order < 0) return MakeBalancedTree(Insert(tree->left, entry), *tree, tree->right);
    if (order > 0) return MakeBalancedTree(tree->left, *tree, Insert(tree->right, entry));
    return MakeTree(tree->left, entry, tree->right);
  }

  static Tree Remove(const Tree& tree, const Key& key) {
    if (tree == nullptr) return nullptr;
    const auto order = key <=> tree->key;
    if (order < 0) return MakeBalancedTree(Remove(tree->left, key), *tree, tree->right);
    if (order > 0) return MakeBalancedTree(tree->left, *tree, Remove(tree->right, key));
    if (tree->right == nullptr) return tree->left;
    const Node* successor = tree->right.get();
    while (successor->left != nullptr) successor = successor->left.get();
    return MakeBalancedTree(tree->left, *successor, Remove(tree->right, successor->key));
  }

  // A null bound is unlimited.
  template <typename Visitor>
  static void VisitSubtree(const Node* node, const Key* first, const Key* last, Visitor& visit) {
    if (node == nullptr) return;
    const bool is_below = first != nullptr && node->key < *first;
    const bool is_above = last != nullptr && node->key > *last;
    if (!is_below) VisitSubtree(node->left.get(), first, last, visit);
    if (!is_below && !is_above) visit(node->key, node->value);
    if (!is_above) VisitSubtree(node->right.get(), first, last, visit);
  }

  Tree root_;
};

template <typename Key>
using PersistentSet = PersistentMap<Key>;

}  // namespace snapshard
