//! JSON functions and operators.

use crate::json::*;
use crate::kernel::define_functions;

define_functions! {
    "->"(json: Json, key: Text) -> Json = get_member(check_escapes(json)?, key)?;
    "->"(json: Jsonb, key: Text) -> Jsonb = get_member(json, key)?;
    "->"(json: Json, index: Int4) -> Json = get_element(check_escapes(json)?, index)?;
    "->"(json: Jsonb, index: Int4) -> Jsonb = get_binary_element(json, index)?;
    "@>"(left: JsonTree, right: JsonTree) -> Bool = left.contains_value(&right);
    "<@"(left: JsonTree, right: JsonTree) -> Bool = right.contains_value(&left);
    "?"(tree: JsonTree, key: Text) -> Bool = tree.contains_key(key);
    "json_typeof"(json: Json) -> Text = get_type_name(json);
    "jsonb_typeof"(json: Jsonb) -> Text = get_type_name(json);
    "json_array_length"(json: Json) -> Int4 = count_elements(json)?;
    "jsonb_array_length"(json: Jsonb) -> Int4 = count_elements(json)?;
    "$json_path_step"(json: Jsonb, step: Text) -> Jsonb = follow_path_step(json, step)?;
    "$json_quote"(text: Text) -> Text = quote_string(text);
    "$json_to_text"(json: Json) -> Text = convert_to_text(json)?;
    "$json_scalar"(json: Jsonb, type_name: Text) -> Text = expect_scalar(json, type_name)?;
}
