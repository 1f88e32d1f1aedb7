//! The values that repeat in every block of orders or customers. Amounts are in cents.

const SYLLABLES: [&str; 40] = [
    "al", "ash", "bar", "bel", "brook", "bur", "car", "ches", "dal", "den", "el", "field", "ford", "gar", "glen",
    "ham", "har", "hol", "ing", "ken", "lan", "ley", "lin", "mar", "mer", "mont", "nor", "ock", "pen", "ran", "ros",
    "sel", "stan", "ter", "ton", "val", "ver", "wick", "win", "wood",
];
const REGIONS: [&str; 10] =
    ["us-east", "us-central", "us-west", "canada", "uk", "germany", "france", "spain", "italy", "australia"];
const CURRENCIES: [&str; 10] = ["USD", "USD", "USD", "CAD", "GBP", "EUR", "EUR", "EUR", "EUR", "AUD"];

/// Returns 32 uniformly distributed bits. `key` must be below 2^26, and `salt` below 64.
pub fn hash_key(key: u64, salt: u64) -> u64 {
    let mut hash = (key * 64 + salt) as u32;
    hash = (hash ^ hash >> 16).wrapping_mul(0x7feb_352d);
    hash = (hash ^ hash >> 15).wrapping_mul(0x846c_a68b);
    (hash ^ hash >> 16).into()
}

fn generate_word(key: u64, salt: u64) -> String {
    let index = (hash_key(key, salt) % 64_000) as usize;
    let mut word = [SYLLABLES[index % 40], SYLLABLES[index / 40 % 40], SYLLABLES[index / 1600]].concat();
    word[..1].make_ascii_uppercase();
    word
}

pub fn generate_address(key: u64) -> String {
    let suffix = ["Street", "Road", "Avenue", "Lane", "Drive"][(hash_key(key, 10) % 5) as usize];
    let (street, city) = (generate_word(key, 9), generate_word(hash_key(key, 11) % 5000, 12));
    format!("{} {street} {suffix}, {city} {}", 1 + hash_key(key, 8) % 2000, 10_000 + hash_key(key, 13) % 90_000)
}

pub fn generate_email(key: u64) -> String {
    format!("{}{}@example.com", generate_word(key, 7).to_lowercase(), 100_000_000 + key)
}

pub fn generate_payment_reference(key: u64) -> String {
    format!("pay_{:x}", hash_key(key, 44) >> 1 << 32 | hash_key(key, 50))
}

pub fn get_region(customer_row: u64) -> &'static str {
    REGIONS[(hash_key(customer_row, 6) % 10) as usize]
}

pub fn get_currency(customer_row: u64) -> &'static str {
    CURRENCIES[(hash_key(customer_row, 6) % 10) as usize]
}

#[derive(Clone, Copy)]
pub struct Line {
    /// Identifies the lines of an order.
    pub cart: u64,
    pub number: u64,
}

impl Line {
    pub fn iter_cart(cart: u64) -> impl Iterator<Item = Self> {
        (1..=1 + hash_key(cart, 14) % 5).map(move |number| Self { cart, number })
    }

    pub fn get_quantity(self) -> u64 {
        1 + hash_key(self.cart, 20 + self.number) % 3
    }

    pub fn get_product_id(self) -> u64 {
        1 + hash_key(self.cart, 30 + self.number) % 20_000
    }

    pub fn get_unit_price(self) -> u64 {
        199 + self.get_product_id() * 7919 % 298 * 100
    }
}
