//! The values that a template leaves to the borrower.

use std::collections::BTreeMap;

use crate::{hole::Place, template::Template};

impl Template {
    /// Every value of a request that the borrower chooses, by its name, and where it stands in words.
    pub fn chosen(&self) -> BTreeMap<String, String> {
        let mut places: BTreeMap<String, Vec<String>> = BTreeMap::new();
        let mut add = |name: String, place: String| {
            let places = places.entry(name).or_default();
            if !places.contains(&place) {
                places.push(place);
            }
        };
        // Later pages differ from the second only by their numbers.
        for request in
            self.all_requests().filter(|it| it.page() == 0 || it.page() == 1 && it.cursor().is_some())
        {
            let is_proved = |name: &str| self.is_banks_cursor(request, name);
            for (name, place) in request.holes().filter(|(name, _)| !is_proved(name)) {
                let place = match place {
                    Place::Path => format!("a segment of the path {}", request.url.path_and_query().0),
                    Place::JsonString | Place::JsonNumber => {
                        let keys = request.keys_above(name).into_iter().map(|keys| keys.join("."));
                        format!("the body's value {}", Vec::from_iter(keys).join(", "))
                    }
                    other => other.to_string(),
                };
                add(name.to_owned(), place);
            }
            for (entry, _) in &request.optional_cookies {
                add(entry.clone(), "an optional cookie".to_owned());
            }
        }
        places.into_iter().map(|(name, places)| (name, places.join(", and "))).collect()
    }
}
