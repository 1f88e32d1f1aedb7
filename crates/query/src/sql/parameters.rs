//! Infers the types of string parameters. As in PostgreSQL, the first use that needs a type gives it to all uses.
//!
//! A trial binds each use as a quoted literal, and records the types that the contexts ask for. Later bindings cast the
//! parameters that have several uses.

use std::collections::{BTreeMap, HashMap};

use datafusion::logical_expr::Expr;
use waterline_scalar::Type;

use super::value::Value;

const NUMBER_KEY: &str = "parameter";

/// The clauses of a SELECT in PostgreSQL's order of analysis, which is not their order of binding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clause {
    From,
    SelectList,
    Where,
    Having,
    OrderBy,
    GroupBy,
    DistinctOn,
    Limit,
    Window,
}

/// For each enclosing SELECT, outermost first, the number of uses before it and its current clause.
type AnalysisPosition = Vec<(usize, Clause)>;

#[derive(Default)]
pub struct ParameterTypes {
    position: AnalysisPosition,
    uses: Vec<(AnalysisPosition, i32, Type)>,
    /// By parameter number, as is the next field.
    reference_counts: HashMap<i32, usize>,
    inferred_types: HashMap<i32, Type>,
    is_final: bool,
}

impl ParameterTypes {
    pub fn enter_query(&mut self) {
        self.position.push((self.uses.len(), Clause::From));
    }

    pub fn leave_query(&mut self) {
        self.position.pop();
    }

    /// Returns the previous clause.
    pub fn set_clause(&mut self, clause: Clause) -> Clause {
        std::mem::replace(&mut self.position.last_mut().expect("a clause is inside a query").1, clause)
    }

    /// Returns the type to cast the literal `value` of parameter `number` to. A trial marks one that has none yet.
    pub fn resolve_use(&mut self, value: &mut Value, number: i32) -> Type {
        *self.reference_counts.entry(number).or_default() += 1;
        let inferred_type = self.inferred_types.get(&number).copied();
        if let (None, false, Expr::Literal(_, metadata)) = (inferred_type, self.is_final, &mut value.expression) {
            *metadata = Some(BTreeMap::from([(NUMBER_KEY.to_owned(), number.to_string())]).into());
        }
        inferred_type.unwrap_or(Type::Unknown)
    }

    pub fn record_cast(&mut self, value: &Value, target: Type) {
        if let (Type::Unknown, Expr::Literal(_, Some(metadata))) = (value.sql_type, &value.expression)
            && let Some(number) = metadata.inner().get(NUMBER_KEY).and_then(|number| number.parse().ok())
            && target != Type::Unknown
        {
            let position = [&self.position[..], &[(self.uses.len(), Clause::From)]].concat();
            self.uses.push((position, number, target));
        }
    }

    /// Returns the state for the next binding. If this trial has failed for lack of a type that it has now inferred, the
    /// next binding is another trial, which reaches further uses.
    pub fn infer_types(mut self, may_repeat: bool) -> Self {
        let old_count = self.inferred_types.len();
        self.uses.sort_by(|left, right| left.0.cmp(&right.0));
        let mut first_types = HashMap::new();
        for (_, number, sql_type) in self.uses {
            let first_type = *first_types.entry(number).or_insert(sql_type);
            // One reference can have several uses, as the left operand of BETWEEN has.
            if self.reference_counts[&number] > 1 || sql_type != first_type {
                self.inferred_types.entry(number).or_insert(first_type);
            }
        }
        let is_final = !may_repeat || self.inferred_types.len() == old_count;
        Self { inferred_types: self.inferred_types, is_final, ..Self::default() }
    }

    pub fn is_final(&self) -> bool {
        self.is_final
    }
}
