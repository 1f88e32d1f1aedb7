//! Pages of a listing: from one node's index, and merged from all nodes.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use crate::storage::ObjectVersion;

#[derive(Serialize, Deserialize)]
pub struct ListingRequest {
    pub prefix: String,
    pub delimiter: Option<String>,
    pub start_after: String,
    pub limit: usize,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListingPage {
    /// An entry without a version is a common prefix.
    pub entries: BTreeMap<String, Option<ObjectVersion>>,
    pub is_truncated: bool,
}

/// Returns the `start_after` that skips an entry. `Storage` refuses `char::MAX` in keys, so for a common prefix the result
/// sorts after all of its keys.
fn format_cursor(name: &str, version: Option<ObjectVersion>) -> String {
    if version.is_some() { name.to_owned() } else { format!("{name}{}", char::MAX) }
}

impl ListingRequest {
    pub fn list_index(&self, index: &BTreeMap<String, ObjectVersion>) -> ListingPage {
        let (prefix, mut cursor, mut page) = (&*self.prefix, self.start_after.clone(), ListingPage::default());
        loop {
            let lower = if *cursor < *prefix { Bound::Included(prefix) } else { Bound::Excluded(&*cursor) };
            let next = index.range::<str, _>((lower, Bound::Unbounded)).next();
            let Some((key, version)) = next.filter(|(key, _)| key.starts_with(prefix)) else { return page };
            if page.entries.len() == self.limit {
                return ListingPage { is_truncated: true, ..page };
            }
            let find_end = |delimiter| Some(prefix.len() + key[prefix.len()..].find(delimiter)? + str::len(delimiter));
            let (name, version) = match self.delimiter.as_deref().and_then(find_end) {
                Some(length) => (&key[..length], None),
                None => (&key[..], Some(*version)),
            };
            cursor = format_cursor(name, version);
            page.entries.insert(name.to_owned(), version);
        }
    }

    /// A truncated page has `limit` entries, so none that it omits is among the first `limit` of all nodes.
    pub fn merge_pages(&self, pages: Vec<ListingPage>) -> ListingPage {
        let has_truncated_page = pages.iter().any(|page| page.is_truncated);
        let entries: BTreeMap<_, _> = pages.into_iter().flat_map(|page| page.entries).collect();
        let is_truncated = has_truncated_page || entries.len() > self.limit;
        ListingPage { entries: entries.into_iter().take(self.limit).collect(), is_truncated }
    }

    /// Returns the `start_after` of the page that follows `page`, if there is one.
    pub fn get_next_cursor(&self, page: &ListingPage) -> Option<String> {
        let cursor = page.entries.last_key_value().map(|(name, version)| format_cursor(name, *version));
        page.is_truncated.then(|| cursor.unwrap_or_else(|| self.start_after.clone()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn generate_text(random: &mut StdRng, max_length: usize) -> String {
        (0..random.random_range(0..=max_length)).map(|_| ['a', 'b', '/', '.'][random.random_range(0..4)]).collect()
    }

    #[test]
    fn merged_pages_equal_those_of_one_index() {
        for seed in 0..2000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let (mut whole_index, mut node_indexes) = (BTreeMap::new(), vec![BTreeMap::new(); 3]);
            for size_bytes in 0..40 {
                let (key, version) = (generate_text(random, 4), ObjectVersion { size_bytes, modified_at: UNIX_EPOCH });
                node_indexes[waterline_columnar::compute_owner_index(&key, 3)].insert(key.clone(), version);
                whole_index.insert(key, version);
            }
            let mut request = ListingRequest {
                prefix: generate_text(random, 1),
                delimiter: Some(generate_text(random, 2)).filter(|delimiter| !delimiter.is_empty()),
                start_after: generate_text(random, 2),
                limit: usize::MAX,
            };
            let (expected_entries, mut entries) =
                (Vec::from_iter(request.list_index(&whole_index).entries), Vec::new());
            request.limit = random.random_range(1..6);
            loop {
                let page = request.merge_pages(node_indexes.iter().map(|index| request.list_index(index)).collect());
                assert_eq!(page, request.list_index(&whole_index), "seed {seed}");
                let cursor = request.get_next_cursor(&page);
                entries.extend(page.entries);
                let Some(cursor) = cursor else { break };
                request.start_after = cursor;
            }
            assert_eq!(entries, expected_entries, "seed {seed}");
        }
    }
}
