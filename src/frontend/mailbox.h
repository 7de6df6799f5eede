#pragma once

#include <mutex>
#include <vector>

namespace sitelog::frontend {

// Moves batches of items to one consumer thread. Thread-safe. Its users bound the number of items.
template <class Item>
class Mailbox {
 public:
  // Empties `items`. Returns true if the mailbox was empty, in which case the caller must wake the consumer.
  bool push_items(std::vector<Item>& items) {
    const std::scoped_lock lock(mutex_);
    if (items_.empty()) {
      items_.swap(items);
      return true;
    }
    items_.insert(items_.end(), std::make_move_iterator(items.begin()), std::make_move_iterator(items.end()));
    items.clear();
    return false;
  }

  // Replaces the contents of `items`, whose capacity the mailbox reuses.
  void take_items(std::vector<Item>& items) {
    items.clear();
    const std::scoped_lock lock(mutex_);
    items_.swap(items);
  }

 private:
  std::mutex mutex_;
  std::vector<Item> items_;
};

}  // namespace sitelog::frontend
