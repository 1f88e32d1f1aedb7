//! PostgreSQL's `numeric` format: base-10000 digits, most significant first, behind a short or a long header.

const BASE: u128 = 10_000;
const DECIMAL_DIGITS_PER_DIGIT: i32 = 4;

const FORM_MASK: u16 = 0xc000;
const FORM_NEGATIVE: u16 = 0x4000;
const FORM_SHORT: u16 = 0x8000;
const FORM_SPECIAL: u16 = 0xc000;
const POSITIVE_INFINITY: u16 = 0xd000;
const NEGATIVE_INFINITY: u16 = 0xf000;
const SHORT_NEGATIVE_FLAG: u16 = 0x2000;
const SHORT_SCALE_SHIFT: u16 = 7;
const SHORT_SCALE_MASK: u16 = 0x3f;
const SHORT_WEIGHT_MASK: u16 = 0x7f;

/// The header and the 11 digits that 38 decimal digits can span.
pub const MAX_DECIMAL_BYTES: usize = 24;

pub enum Numeric<'a> {
    NegativeInfinity,
    Finite(FiniteNumeric<'a>),
    PositiveInfinity,
    NotANumber,
}

/// Has no leading or trailing zero digit.
pub struct FiniteNumeric<'a> {
    is_negative: bool,
    /// The first digit counts `BASE`^`weight`.
    weight: i16,
    display_scale: u16,
    digits: &'a [[u8; 2]],
}

impl<'a> Numeric<'a> {
    #[inline]
    pub fn parse(payload: &'a [u8]) -> Self {
        let (words, _) = payload.as_chunks::<2>();
        let header = u16::from_ne_bytes(words[0]);
        match header & FORM_MASK {
            FORM_SPECIAL if header == POSITIVE_INFINITY => Self::PositiveInfinity,
            FORM_SPECIAL if header == NEGATIVE_INFINITY => Self::NegativeInfinity,
            FORM_SPECIAL => Self::NotANumber,
            FORM_SHORT => Self::Finite(FiniteNumeric {
                is_negative: header & SHORT_NEGATIVE_FLAG != 0,
                weight: ((header << 9) as i16) >> 9,
                display_scale: header >> SHORT_SCALE_SHIFT & SHORT_SCALE_MASK,
                digits: &words[1..],
            }),
            form => Self::Finite(FiniteNumeric {
                is_negative: form == FORM_NEGATIVE,
                weight: i16::from_ne_bytes(words[1]),
                display_scale: header & !FORM_MASK,
                digits: &words[2..],
            }),
        }
    }

    /// Returns the value times 10^`scale`, if it has that display scale and at most `precision` digits.
    #[inline]
    pub fn to_mantissa(&self, precision: u8, scale: u8) -> Option<i128> {
        let Self::Finite(value) = self else { return None };
        if value.display_scale != u16::from(scale) {
            return None;
        }
        let Some((last_digit, leading_digits)) = value.digits.split_last() else { return Some(0) };
        let mut leading_value = 0u128;
        for digit in leading_digits {
            leading_value = leading_value.checked_mul(BASE)?.checked_add(u16::from_ne_bytes(*digit).into())?;
        }
        // The last digit counts 10^`exponent` units. Its decimal digits beyond the scale are zero.
        let last_digit = u16::from_ne_bytes(*last_digit);
        let last_weight = i32::from(value.weight) - leading_digits.len() as i32;
        let exponent = last_weight * DECIMAL_DIGITS_PER_DIGIT + i32::from(scale);
        let get_power = |exponent: i32| POWERS_OF_TEN.get(usize::try_from(exponent).ok()?).copied();
        let low_part = match exponent {
            0.. => get_power(exponent)?.checked_mul(last_digit.into())?,
            -3..0 => (last_digit / get_power(-exponent)? as u16).into(),
            _ => return None,
        };
        let magnitude = match leading_value {
            0 => low_part,
            _ => leading_value.checked_mul(get_power(exponent + DECIMAL_DIGITS_PER_DIGIT)?)?.checked_add(low_part)?,
        };
        (magnitude < POWERS_OF_TEN[usize::from(precision)])
            .then(|| if value.is_negative { -(magnitude as i128) } else { magnitude as i128 })
    }

    /// Appends bytes that have the order and equality of `numeric_cmp`.
    pub fn append_key(&self, key: &mut Vec<u8>) {
        let value = match self {
            Self::NegativeInfinity => return key.push(2),
            Self::Finite(value) if value.digits.is_empty() => return key.push(4),
            Self::Finite(value) => value,
            Self::PositiveInfinity => return key.push(6),
            Self::NotANumber => return key.push(7),
        };
        let (class, mask) = if value.is_negative { (3, u16::MAX) } else { (5, 0) };
        key.push(class);
        let digits = value.digits.iter().map(|digit| u16::from_ne_bytes(*digit) + 1);
        for word in [value.weight as u16 ^ 0x8000].into_iter().chain(digits).chain([0]) {
            key.extend((word ^ mask).to_be_bytes());
        }
    }
}

const POWERS_OF_TEN: [u128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// Removes the lowest decimal digits of `value`. 128-bit division is several times slower, so it is avoided.
#[inline]
fn take_remainder(value: &mut u128, divisor: u64) -> u16 {
    let (quotient, remainder) = match u64::try_from(*value) {
        Ok(narrow_value) => ((narrow_value / divisor).into(), narrow_value % divisor),
        Err(_) => (*value / u128::from(divisor), (*value % u128::from(divisor)) as u64),
    };
    *value = quotient;
    remainder as u16
}

/// Builds the payload of `mantissa` / 10^`scale` at the end of `words`, as PostgreSQL itself would store it.
#[inline]
pub fn build_decimal(mantissa: i128, scale: u8, words: &mut [[u8; 2]; MAX_DECIMAL_BYTES / 2]) -> &[u8] {
    let mut rest = mantissa.unsigned_abs();
    let mut start = words.len();
    let mut weight = -i16::from(scale.div_ceil(4));
    let mut digit = match scale % 4 {
        0 => take_remainder(&mut rest, 10_000),
        1 => take_remainder(&mut rest, 10) * 1000,
        2 => take_remainder(&mut rest, 100) * 100,
        _ => take_remainder(&mut rest, 1000) * 10,
    };
    loop {
        if digit != 0 || start < words.len() {
            start -= 1;
            words[start] = digit.to_ne_bytes();
        }
        if rest == 0 {
            break;
        }
        digit = take_remainder(&mut rest, 10_000);
        weight += 1;
    }
    let weight_bits = if mantissa == 0 { 0 } else { weight as u16 & SHORT_WEIGHT_MASK };
    let sign_bits = if mantissa < 0 { SHORT_NEGATIVE_FLAG } else { 0 };
    words[start - 1] = (FORM_SHORT | sign_bits | u16::from(scale) << SHORT_SCALE_SHIFT | weight_bits).to_ne_bytes();
    words[start - 1..].as_flattened()
}
