//! Infers the types of string parameters. As in PostgreSQL, the first use that needs a type gives it to all uses.
//!
//! A first pass binds each use as a quoted literal, and records the types that the contexts ask for. The second pass
//! casts the parameters for which those differ.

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
}

/// For each enclosing SELECT, outermost first, the number of uses before it and its current clause.
type AnalysisPosition = Vec<(usize, Clause)>;

#[derive(Default)]
pub struct ParameterTypes {
    position: AnalysisPosition,
    uses: Vec<(AnalysisPosition, i32, Type)>,
    /// By parameter number. `None` in the first pass.
    inferred_types: Option<HashMap<i32, Type>>,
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

    /// In the first pass, marks the literal `value` as a use of parameter `number`. Returns the type to cast it to.
    pub fn resolve_use(&self, value: &mut Value, number: i32) -> Type {
        if let (None, Expr::Literal(_, metadata)) = (&self.inferred_types, &mut value.expression) {
            *metadata = Some(BTreeMap::from([(NUMBER_KEY.to_owned(), number.to_string())]).into());
        }
        self.inferred_types.as_ref().and_then(|types| types.get(&number).copied()).unwrap_or(Type::Unknown)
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

    /// Returns the state for the second pass.
    pub fn infer_types(mut self) -> Self {
        self.uses.sort_by(|left, right| left.0.cmp(&right.0));
        let mut first_types = HashMap::new();
        let mut inferred_types = HashMap::new();
        for (_, number, sql_type) in self.uses {
            let first_type = *first_types.entry(number).or_insert(sql_type);
            if first_type != sql_type {
                inferred_types.insert(number, first_type);
            }
        }
        Self { inferred_types: Some(inferred_types), ..Self::default() }
    }
}
