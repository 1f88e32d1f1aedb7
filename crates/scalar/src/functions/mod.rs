//! The allow-list of functions, operators and casts, by argument type.

mod casts;
mod datetimes;
mod generic;
mod json;
mod numbers;
mod strings;
mod zoned;

use std::collections::HashMap;
use std::sync::LazyLock;

pub use self::generic::convert_to_wide_decimals;
use crate::{Function, Type};

static OVERLOADS: LazyLock<HashMap<&str, Vec<&Function>>> = LazyLock::new(|| {
    let mut overloads = HashMap::<_, Vec<_>>::new();
    let modules = [
        casts::FUNCTIONS,
        datetimes::FUNCTIONS,
        generic::FUNCTIONS,
        json::FUNCTIONS,
        numbers::FUNCTIONS,
        strings::FUNCTIONS,
    ];
    for function in modules.into_iter().flatten() {
        function.names.iter().for_each(|&name| overloads.entry(name).or_default().push(function));
    }
    overloads
});

pub fn list_overloads(name: &str) -> &'static [&'static Function] {
    OVERLOADS.get(name).map_or(&[], Vec::as_slice)
}

/// Returns the overload whose parameters have exactly these types.
pub fn find_function(name: &str, parameter_types: &[Type]) -> Option<&'static Function> {
    let erased_types = parameter_types.iter().map(|parameter_type| parameter_type.erase_bounds());
    list_overloads(name)
        .iter()
        .copied()
        .find(|function| function.parameter_types.iter().copied().eq(erased_types.clone()))
}

/// If `function` depends on the session's time zone, returns its variant that takes that zone as the last argument.
pub fn find_zoned_function(function: &Function) -> Option<&'static Function> {
    zoned::FUNCTIONS.iter().find(|zoned| {
        zoned.names == function.names
            && zoned.result_type == function.result_type
            && zoned.parameter_types.split_last().is_some_and(|(_, types)| types == function.parameter_types)
    })
}
