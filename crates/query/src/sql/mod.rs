//! Binds PostgreSQL's parse tree to a DataFusion plan, by PostgreSQL's rules for names and types.
//!
//! DataFusion sees only relational operators, comparisons of equal types, `CASE`, and calls of `waterline_scalar`.
//! Whatever the binder does not handle is refused. See `journal/decisions/query-binder.md`.
//!
//! Every column of the plan has a name that is unique in the statement.

mod collation;
mod expression;
mod limits;
mod parameters;
mod plan;
mod relation;
pub mod results;
mod scope;
mod sliding_frame;
mod string_agg;
mod syntax;
mod udf;
mod value;
mod window_calls;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use datafusion::error::DataFusionError;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use datafusion::scalar::ScalarValue;
use pg_query::protobuf::FuncCall;
use pg_query::{Node, NodeEnum};
use waterline_scalar::{Function, Type, bail, find_zoned_function};

use self::collation::Collations;
pub use self::expression::resolve_type_name;
use self::limits::Budget;
use self::parameters::ParameterTypes;
pub use self::plan::has_columns;
use self::relation::{CommonTable, SharedPlans};
use self::results::{ResultColumns, ResultFormat};
use self::scope::Scope;
pub use self::sliding_frame::set_frame_memory_pool;
pub use self::udf::{Reduction, build_call, get_call, is_fallible};
use self::value::{Value, apply_function};
use crate::catalog::Catalog;
use crate::engine::Strategy;

/// Of the bindings that only infer the types of parameters.
const MAX_TRIAL_COUNT: usize = 8;

/// Lets `?` convert the errors of both libraries.
pub struct BindError(pub DataFusionError);

type Result<T> = std::result::Result<T, BindError>;

impl From<DataFusionError> for BindError {
    fn from(error: DataFusionError) -> Self {
        Self(error)
    }
}

impl From<waterline_scalar::Error> for BindError {
    fn from(error: waterline_scalar::Error) -> Self {
        Self(crate::status::wrap_error(error))
    }
}

struct Binder<'a> {
    catalog: &'a Catalog,
    /// `None` while a prepared statement is described.
    parameters: Option<&'a [ScalarValue]>,
    parameter_types: ParameterTypes,
    strategy: Strategy,
    /// Microseconds since 1970.
    start_time: i64,
    /// The enclosing SELECTs, outermost first.
    scopes: Vec<Scope>,
    /// The visible WITH queries, outermost first.
    common_tables: Vec<CommonTable>,
    shared_plans: SharedPlans,
    /// The expression behind each column that USING has merged.
    merged_definitions: HashMap<datafusion::logical_expr::Expr, datafusion::logical_expr::Expr>,
    /// The origin of each column that stands for a virtual generated one.
    virtual_columns: HashMap<datafusion::logical_expr::Expr, relation::VirtualColumn>,
    collations: Collations,
    /// The names of the types of the tables' columns.
    type_names: HashMap<Type, Arc<str>>,
    budget: Budget,
}

/// Needs `crate::THREAD_STACK_BYTES` of stack.
pub fn bind_statement(
    catalog: &Catalog,
    sql: &str,
    parameters: Option<&[ScalarValue]>,
    format: ResultFormat,
    strategy: Strategy,
) -> Result<(LogicalPlan, ResultColumns)> {
    if let Some(setting) = &catalog.settings.unsupported_setting {
        bail!(Unsupported, "{setting}");
    }
    let create_binder = |parameter_types, type_names| Binder {
        catalog,
        parameters,
        parameter_types,
        strategy,
        start_time: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64,
        scopes: Vec::new(),
        common_tables: Vec::new(),
        shared_plans: SharedPlans::default(),
        merged_definitions: HashMap::default(),
        virtual_columns: HashMap::default(),
        collations: Collations::new(catalog.find_uncollatable_type()),
        type_names,
        budget: Budget::default(),
    };
    let statement = syntax::parse_statement(sql)?;
    let mut binder = create_binder(ParameterTypes::default(), HashMap::new());
    for trial_number in 1..=MAX_TRIAL_COUNT {
        let has_parameters = parameters.is_some_and(|parameters| !parameters.is_empty());
        let has_failed = has_parameters && bind_root(&mut binder, &statement, format).is_err();
        let parameter_types = binder.parameter_types.infer_types(has_failed && trial_number < MAX_TRIAL_COUNT);
        binder = create_binder(parameter_types, binder.type_names);
        if binder.parameter_types.is_final() {
            break;
        }
    }
    bind_root(&mut binder, &statement, format)
}

fn bind_root(binder: &mut Binder, statement: &Node, format: ResultFormat) -> Result<(LogicalPlan, ResultColumns)> {
    let Some(NodeEnum::ExplainStmt(explain)) = &statement.node else { return binder.bind_result(statement, format) };
    let mut options = Vec::new();
    for option in &explain.options {
        match &option.node {
            Some(NodeEnum::DefElem(option))
                if option.arg.is_none() && matches!(&*option.defname, "analyze" | "verbose") =>
            {
                options.push(&*option.defname);
            }
            _ => bail!(Unsupported, "EXPLAIN options other than ANALYZE and VERBOSE"),
        }
    }
    let (plan, _) = binder.bind_result(syntax::get_child(&explain.query), format)?;
    let plan =
        LogicalPlanBuilder::new(plan).explain(options.contains(&"verbose"), options.contains(&"analyze"))?.build()?;
    let columns = plan.schema().fields().iter().map(|field| (field.name().clone(), Type::Text));
    let columns = ResultColumns::new(columns.collect(), format);
    Ok((plan, columns))
}

const MISSING_PARAMETER_MESSAGE: &str = "there is no parameter";

pub fn is_missing_parameter(error: &DataFusionError) -> bool {
    matches!(error, DataFusionError::External(source) if source.to_string().starts_with(MISSING_PARAMETER_MESSAGE))
}

impl Binder<'_> {
    fn refuse_user_overload<'v>(&self, name: &str, arguments: impl IntoIterator<Item = &'v Value>) -> Result<()> {
        let argument_types = arguments.into_iter().map(|argument| argument.sql_type);
        if self.catalog.settings.search_path.overloads.may_override_builtin(name, argument_types) {
            bail!(Unsupported, "\"{name}\" with arguments that a user-defined overload accepts");
        }
        Ok(())
    }

    /// Binds the arguments of a function, an aggregate or a window function.
    fn bind_arguments(&mut self, call: &FuncCall) -> Result<Vec<Value>> {
        let arguments = self.bind_expressions(&call.args)?;
        if let [unqualified_name] = syntax::list_strings(&call.funcname)[..] {
            self.refuse_user_overload(unqualified_name, &arguments)?;
        }
        Ok(arguments)
    }

    fn is_in_utc(&self) -> bool {
        self.catalog.settings.time_zone.is_none()
    }

    /// Every call of a function that may depend on the session's time zone passes through here.
    fn apply_in_time_zone(
        &self,
        function: &'static Function,
        mut arguments: Vec<Value>,
        result_type: Type,
    ) -> Result<Value> {
        if let Some(time_zone) = &self.catalog.settings.time_zone
            && let Some(zoned_function) = find_zoned_function(function)
        {
            arguments.push(Value::from_text(time_zone, Type::Text));
            return apply_function(zoned_function, arguments, result_type);
        }
        apply_function(function, arguments, result_type)
    }

    fn describe_type(&self, sql_type: Type) -> String {
        match sql_type {
            Type::Enum(_) | Type::Opaque(_) => self.type_names[&sql_type].to_string(),
            _ => sql_type.to_string(),
        }
    }
}
